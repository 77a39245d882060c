# Draws the plot of the run with 2 TB in journal/measurements/fleet-earlier-runs.md. Run it in this directory: gnuplot data.gnuplot
set terminal svg size 960,520 font "sans-serif,13" background "white"
set output "../../journal/measurements/fleet-data.svg"
set xrange [0:34]
set grid lc "#dddddd"
set lmargin 9
set object 1 rect from 969/60., graph 0 to 1236/60., graph 1 fc rgb "#fdf0d5" fs solid noborder behind
set object 2 rect from 1236/60., graph 0 to 1294/60., graph 1 fc rgb "#f6d5cc" fs solid noborder behind
set multiplot layout 2,1
set logscale y
set yrange [1:5000]
set ylabel "ms"
set key top right samplen 2
set label 1 "Full backup" at 0.5, graph 0.92
set label 2 "Import" at 969/60. + 0.3, graph 0.08
set label 3 "Abort" at 1236/60., graph 0.08
plot "data.dat" index 0 using ($1/60):4 with lines lc rgb "#d55e00" title "Transaction p99", \
    "" index 0 using ($1/60):3 with lines lc rgb "#0072b2" title "Read p99"
unset label
unset logscale y
set yrange [0:*]
set ylabel "Seconds for an incremental"
set xlabel "Minutes of traffic"
plot "data.dat" index 1 every ::1 using ($2/60):3 with points pt 7 ps 0.4 lc rgb "#009e73" notitle
unset multiplot
