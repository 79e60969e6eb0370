// Line charts in SVG.

const CHART = { width: 420, height: 170, left: 44, right: 16, top: 12, bottom: 20 };
const LABEL = { characterWidth: 7, rowHeight: 14 };
const DOT_RADIUS = 3;

const pointerOffsets = new Map(); // By chart id, in the units of `CHART`. They outlast a refresh.
const findMin = (values) => values.reduce((a, b) => Math.min(a, b));
const findMax = (values) => values.reduce((a, b) => Math.max(a, b));

// Returns about five multiples of 1, 2 or 5 times a power of ten that cover [low, high].
function computeTicks(low, high, minStep) {
  const roughStep = Math.max((high - low) / 5, minStep);
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const first = Math.floor(low / step);
  const count = Math.max(Math.ceil(high / step) - first, 1) + 1;
  return Array.from({ length: count }, (_, index) => +((first + index) * step).toPrecision(10));
}

function createScale(low, high, start, end) {
  return (value) => start + (high > low ? (value - low) / (high - low) : 0.5) * (end - start);
}

// `series` is [{label, color, values}] over `xValues`, and `markers` is [{x, label}]. Values below
// `minY` are cut off, and null values are left out. The legend shows the values at `initialIndex`, or
// under the pointer. A series may have `notes` for the legend and `dotColors`, both by index.
// With `isScatter`, it has only hollow dots.
function renderChart(id, {
  xValues, series, formatX, formatY, formatTick = String, formatXTick = String, markers = [], minStep = 0.001,
  minY = 0, isFilled = false, initialIndex = xValues.length - 1,
}) {
  const { width, height, left, right, top, bottom } = CHART;
  const baseline = height - bottom;
  const yTicks = computeTicks(minY, findMax(series.flatMap((item) => item.values).filter((value) => value !== null)), minStep);
  const [firstX, lastX] = [xValues[0], xValues.at(-1)];
  const scaleX = createScale(firstX, lastX, left, width - right);
  const scaleY = createScale(yTicks[0], yTicks.at(-1), baseline, top);
  const svg = createElement("svg", {
    viewBox: `0 0 ${width} ${height}`,
    role: "img",
    "aria-label": series.map((item) => item.label).join(", "),
  });
  const addText = (x, y, anchor, text) =>
    svg.append(createElement("text", { x, y, "text-anchor": anchor }, text));
  const addVerticalLine = (x, className) =>
    svg.append(createElement("line", { class: className, x1: x, x2: x, y1: top, y2: baseline }));

  for (const tick of yTicks) {
    const y = scaleY(tick);
    svg.append(createElement("line", { class: "grid", x1: left, x2: width - right, y1: y, y2: y }));
    addText(left - 6, y + 4, "end", formatTick(tick));
  }
  for (const tick of computeTicks(firstX, lastX, 1)) {
    if (tick >= firstX && tick <= lastX) addText(scaleX(tick), height - 4, "middle", formatXTick(tick));
  }
  const labelRowEnds = [];  // A label takes the first row in which it overlaps no earlier one.
  for (const marker of markers) {
    const [x, halfWidth] = [scaleX(marker.x), marker.label.length * LABEL.characterWidth / 2];
    addVerticalLine(x, "marker");
    if (markers.length > 4) continue;
    const rowIndex = [...labelRowEnds, -Infinity].findIndex((end) => end < x - halfWidth);
    labelRowEnds[rowIndex] = x + halfWidth;
    addText(x, top - 3 + rowIndex * LABEL.rowHeight, "middle", marker.label);
  }
  // A nested `svg` clips its content.
  const plot = svg.appendChild(createElement("svg", { width, height: baseline + DOT_RADIUS + 1 }));
  for (const item of series) {
    const dots = item.values.flatMap((value, index) =>
      value === null ? [] : [{ cx: scaleX(xValues[index]), cy: scaleY(value), color: item.dotColors?.[index] ?? item.color }]);
    const points = dots.map(({ cx, cy }) => `${cx},${cy}`);
    const outline = `M${points[0]}L${points.join("L")}`;
    if (!item.isScatter) plot.append(createElement("path", { class: `line ${item.color}`, d: outline }));
    for (const { cx, cy, color } of item.dotColors || dots.length === 1 ? dots : []) {
      plot.append(createElement("circle", { class: `dot ${color}${item.isScatter ? " hollow" : ""}`, cx, cy, r: DOT_RADIUS }));
    }
    if (isFilled) {
      const area = `${outline}V${baseline}H${left}Z`;
      plot.append(createElement("path", { class: `area ${item.color}`, d: area }));
    }
  }
  addVerticalLine(-10, "cursor");
  setContent(id, createElement("div", { class: "legend" }), svg);

  const container = document.getElementById(id);
  function showValues() {
    const pointerX = pointerOffsets.get(id);
    const distances = pointerX === undefined ? null : xValues.map((x) => Math.abs(scaleX(x) - pointerX));
    const index = distances ? distances.indexOf(findMin(distances)) : initialIndex;
    for (const name of ["x1", "x2"]) {
      container.querySelector(".cursor").setAttribute(name, distances ? scaleX(xValues[index]) : -10);
    }
    container.firstChild.replaceChildren(
      ...series.filter((item) => item.values[index] !== null).map((item) => {
        const value = index === null ? "" : ` ${formatY(item.values[index])}${item.notes?.[index] ?? ""}`;
        return createElement("span", { class: `series ${item.color}${item.isScatter ? " hollow" : ""}` }, item.label + value);
      }),
      createElement("span", { class: "muted" }, index === null ? "" : formatX(xValues[index])),
    );
  }
  container.lastChild.onpointerdown = container.lastChild.onpointermove = (event) => {
    const box = event.currentTarget.getBoundingClientRect();
    pointerOffsets.set(id, ((event.clientX - box.left) / box.width) * width);
    showValues();
  };
  container.lastChild.onpointerleave = (event) => {
    if (event.pointerType === "touch") return; // A finger leaves whenever it is lifted.
    pointerOffsets.delete(id);
    showValues();
  };
  showValues();
}
