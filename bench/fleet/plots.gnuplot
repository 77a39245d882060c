# Draws the plot of the main job in docs/fleet.md. It needs jq. Run it in this directory: gnuplot plots.gnuplot
set terminal svg size 900,620 font "sans-serif,13" background "white"
set output "../../docs/fleet-traffic.svg"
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

set multiplot layout 2,1
file = "main-job-15"
set ylabel "15 servers, ms"
@draw
file = "main-job-21"
set ylabel "21 servers, ms"
set xlabel "Second"
set label 3 at 695,60000
unset key
@draw
unset multiplot
