package main

import (
	"errors"
	"fmt"
	"image/color"
	"math"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
)

const (
	// floor is one round trip between the regions, in milliseconds.
	floor = 35
	// The range of latencies that is drawn. A line that leaves it goes off the top.
	lowest, highest = 25, 5000
)

// These colours stay apart for the colour-blind.
var (
	blue   = color.RGBA{0x00, 0x72, 0xb2, 0xff}
	orange = color.RGBA{0xd5, 0x5e, 0x00, 0xff}
	green  = color.RGBA{0x00, 0x9e, 0x73, 0xff}
	grey   = color.Gray{0x60}

	systemColours = map[string]color.Color{"Homeward": blue, "PostgreSQL": orange, "etcd": green}
	dashed        = []vg.Length{4, 3}
)

// chart is a plot of latency. It keeps its first error for save.
type chart struct {
	*plot.Plot
	err error
}

func newChart(title, across string) *chart {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	plotter.DefaultFont = plot.DefaultFont
	c := &chart{Plot: plot.New()}
	c.Title.Text, c.Title.Padding = title, 8
	c.X.Label.Text = across
	c.Y.Scale, c.Y.Tick.Marker = plot.LogScale{}, roundTicks{unit: " ms"}
	c.Legend.Top, c.Legend.Left, c.Legend.XOffs, c.Legend.TextStyle.Font.Size = true, true, 8, 10
	c.Legend.Padding = 2
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{0xe8}, color.Gray{0xe8}
	c.Add(grid)
	return c
}

func plotLoad(ladders []ladder, path string) error {
	c := newChart("Latency against load, with 35 ms between the regions", "bets a second offered")
	c.X.Scale, c.X.Tick.Marker = plot.LogScale{}, roundTicks{}
	for _, l := range ladders {
		var p50, p999 plotter.XYs
		for _, r := range l.runs {
			if r.All != nil {
				p50, p999 = append(p50, plotter.XY{X: r.Offered, Y: r.All.P50}), append(p999, plotter.XY{X: r.Offered, Y: r.All.P999})
			}
		}
		c.series(l.system+" p99.9", p999, systemColours[l.system], nil)
		c.series(l.system+" p50", p50, systemColours[l.system], dashed)
	}
	if c.X.Min > c.X.Max {
		return errors.New("no run of a ladder has any latency to plot")
	}
	c.X.Min, c.X.Max = c.X.Min/1.1, c.X.Max*1.2
	return c.save(path)
}

// slowestFailover returns nil if no run recovered from a fault and saw the return.
func slowestFailover(runs []*result) (slowest *result) {
	for _, r := range runs {
		if r.Recovery != nil && r.MendedAt != nil && (slowest == nil || *r.Recovery > *slowest.Recovery) {
			slowest = r
		}
	}
	return slowest
}

func plotFailover(r *result, path string) error {
	fault := r.Faults[0]
	c := newChart(fmt.Sprintf("Losing a region at %s bets a second: recovered in %.2f s", number(r.BetsPerS, 0), *r.Recovery),
		"the second in which the bets were due")
	bySecond := func(of func(drill.Second) float64) (points plotter.XYs) {
		for _, s := range r.Seconds {
			if s.Count > 0 {
				points = append(points, plotter.XY{X: float64(s.At) + 0.5, Y: of(s)})
			}
		}
		return points
	}
	c.series("p99.9", bySecond(func(s drill.Second) float64 { return s.P999 }), blue, nil)
	c.series("p50", bySecond(func(s drill.Second) float64 { return s.P50 }), blue, dashed)
	for _, event := range []struct {
		at   float64
		name string
	}{{fault.At, " is killed"}, {*r.MendedAt, " returns"}} {
		c.guide(fault.Target+event.name, plotter.XY{X: event.at, Y: highest}, plotter.XY{X: event.at, Y: lowest}, vg.Point{X: 4, Y: -10})
	}
	c.X.Min, c.Legend.Left, c.Legend.XOffs = 0, false, -8
	return c.save(path)
}

func (c *chart) series(name string, points plotter.XYs, colour color.Color, dashes []vg.Length) {
	if len(points) == 0 {
		return
	}
	line, dots, err := plotter.NewLinePoints(points)
	if c.err = errors.Join(c.err, err); err != nil {
		return
	}
	line.LineStyle = draw.LineStyle{Color: colour, Width: 1.5, Dashes: dashes}
	dots.GlyphStyle = draw.GlyphStyle{Color: colour, Radius: 2, Shape: draw.CircleGlyph{}}
	c.Add(line, dots)
	c.Legend.Add(name, line)
}

// guide draws a thin line, with its name at an offset from where it begins.
func (c *chart) guide(name string, from, to plotter.XY, offset vg.Point) {
	line, lineErr := plotter.NewLine(plotter.XYs{from, to})
	label, labelErr := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{from}, Labels: []string{name}})
	if c.err = errors.Join(c.err, lineErr, labelErr); c.err != nil {
		return
	}
	line.LineStyle = draw.LineStyle{Color: grey, Width: 0.7}
	label.Offset, label.TextStyle[0].Color = offset, grey
	c.Add(line, label)
}

func (c *chart) save(path string) error {
	across := func(name string, ms float64, offset vg.Length) {
		c.guide(name, plotter.XY{X: c.X.Min, Y: ms}, plotter.XY{X: c.X.Max, Y: ms}, vg.Point{X: 4, Y: offset})
	}
	across("the floor: 35 ms", floor, -11)
	across("the limit: 400 ms", latencyLimit, 4)
	if c.err != nil {
		return c.err
	}
	c.Y.Min, c.Y.Max = lowest, highest
	canvas := vgimg.NewWith(vgimg.UseWH(8*vg.Inch, 4.5*vg.Inch), vgimg.UseDPI(160))
	const margin = 10
	c.Draw(draw.Crop(draw.New(canvas), margin, -margin, margin, -margin))
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = vgimg.PngCanvas{Canvas: canvas}.WriteTo(f)
	return errors.Join(err, f.Close())
}

// roundTicks marks 1, 2 and 5 times each power of ten.
type roundTicks struct{ unit string }

func (t roundTicks) Ticks(low, high float64) (ticks []plot.Tick) {
	for power := math.Pow(10, math.Floor(math.Log10(low))); power <= high; power *= 10 {
		for _, at := range []float64{power, 2 * power, 5 * power} {
			if at >= low && at <= high {
				ticks = append(ticks, plot.Tick{Value: at, Label: number(at, -1) + t.unit})
			}
		}
	}
	return ticks
}
