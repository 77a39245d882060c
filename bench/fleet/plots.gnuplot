# Draws the plots of traffic and faults in docs/fleet.md. It needs jq. Run it in this directory: gnuplot plots.gnuplot
set terminal svg size 900,380 font "sans-serif,13" background "white"
set logscale y
set grid lc "#dddddd"
set xlabel "Second"
set ylabel "ms"
set key top center horizontal outside
series(file, field) = sprintf("< jq '.%s[]' %s.json", field, file)
draw = 'plot series(file, "by_second.read_p99_ms") with lines lc "#0072b2" title "Reads, p99", \
    series(file, "by_second.txn_p99_ms") with lines lc "#d55e00" title "Transactions, p99", \
    series(file, "probes.slowest_ms_by_second") with points pt 7 ps 0.2 lc "#009e73" title "Slowest probe"'

set output "../../docs/fleet-traffic.svg"
file = "ten-minutes-18"
set xrange [0:600]
set yrange [5:20000]
set label "Full backup" at 5,12000
set label "Import" at 110,12000
set label "Abort" at 180,12000
set label "Incremental" at 300,12000
@draw

set output "../../docs/fleet-faults.svg"
file = "faults-11"
set xrange [0:200]
unset label
array names = ["Pause", "Power", "Disk", "Clock", "Zone", "Clients", "Lost"]
array seconds = [22, 47, 72, 99, 122, 160, 187]
set for [i = 1:7] label names[i] at seconds[i],8000 center
@draw
