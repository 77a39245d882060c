# Draws the plot of the main job in journal/measurements/fleet-earlier-runs.md. It needs jq. Run it in this directory: gnuplot plots.gnuplot
set terminal svg size 900,840 font "sans-serif,13" background "white"
set output "../../journal/measurements/fleet-traffic.svg"
set logscale y
set grid lc "#dddddd"
set xrange [0:1290]
set yrange [10:100000]
set key top center horizontal outside
series(file, field) = sprintf("< jq '.by_second.%s[]' %s.json", field, file)
draw = 'plot series(file, "txn_p99_ms") with lines lc "#d55e00" title "Transactions, p99", \
    series(file, "read_p99_ms") with lines lc "#0072b2" title "Reads, p99"'
array names = ["Pause", "Power", "Link", "Zone"]
array seconds = [280, 335, 470, 530]
set for [i = 1:4] label names[i] at seconds[i],(i % 2 ? 60000 : 33000) center

set multiplot layout 3,1
file = "main-job-15"
set ylabel "First run, 15 servers, ms"
@draw
file = "main-job-21"
set ylabel "Second run, ms"
set label 3 at 695,60000
unset key
@draw
file = "main-job-21-last"
set ylabel "Last run, ms"
set xlabel "Second"
set label 3 at 471,60000
set label 5 "Grey: the echo's p99" at 1280,50000 right textcolor "#777777"
@draw, "echo-beside.dat" with lines lc "#999999"
unset multiplot
