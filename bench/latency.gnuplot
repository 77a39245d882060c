# Draws the plot of journal/measurements/earlier-figures.md. Run it in this directory: gnuplot latency.gnuplot
set terminal svg size 1100,460 font "sans-serif,13" background "white"
set output "../journal/measurements/latency.svg"
low(c) = column(c) < column(c+1) ? (column(c) < column(c+2) ? column(c) : column(c+2)) : (column(c+1) < column(c+2) ? column(c+1) : column(c+2))
high(c) = column(c) > column(c+1) ? (column(c) > column(c+2) ? column(c) : column(c+2)) : (column(c+1) > column(c+2) ? column(c+1) : column(c+2))
median(c) = column(c) + column(c+1) + column(c+2) - low(c) - high(c)
array names = ["Waybill, 1 handle", "Waybill, 16 processes", "Last release, 1 handle", "PostgreSQL", "PostgreSQL, pipelined", "etcd"]
array colours = ["#0072b2", "#cc79a7", "#56b4e9", "#d55e00", "#e69f00", "#009e73"]
array panels = ["Reads", "Transactions"]
array limits = [10, 50]
set logscale y
set xrange [0:540]
set yrange [1:100000]
set xtics 100
set grid lc "#dddddd"
set xlabel "Thousands of requests a second"
set ylabel "p99, ms"
set multiplot layout 1,2
do for [p = 1:2] {
    set title panels[p].": median and range of three runs"
    if (p == 1) { set key top right font ",11" samplen 2 } else { unset key }
    c = 3*p - 1
    plot limits[p] dashtype 2 lc "black" title "Limit", \
        for [i = 1:6] "latency.dat" index i-1 using 1:(median(c)):(low(c)):(high(c)) \
            with yerrorlines lw 1.5 pt 7 ps 0.4 lc rgb colours[i] title names[i]
}
unset multiplot
