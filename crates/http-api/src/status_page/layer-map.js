// Draws a layer map: pages from left to right, LSNs from bottom to top.

import { createSvg, formatBytes, formatNumber } from "/status/format.js";

const WIDTH = 860;
const HEIGHT = 390;
const PLOT = { left: 84, right: WIDTH - 28, top: 34, bottom: HEIGHT - 38 };
const TICK_COUNT = 4;
const MIN_LAYER_PIXELS = 2;
const LEGEND = [
  ["open", "open (memory)"],
  ["frozen", "frozen (memory)"],
  ["delta", "delta file"],
  ["image", "image file"],
  ["delta remote", "object store only"],
];

export function drawLayerMap(layers, pageCount) {
  const isInMemory = (layer) => layer.kind === "open" || layer.kind === "frozen";
  // In-memory layers, and files that cover "all later pages", do not widen the axis.
  const lastPages = layers.filter((layer) => !isInMemory(layer)).map((layer) => layer.last_page);
  const endPage = Math.max(pageCount, 1, ...lastPages.filter(Number.isSafeInteger).map((page) => page + 1));
  const minLsn = Math.min(...layers.map((layer) => layer.start_lsn));
  const lsnSpan = Math.max(1, ...layers.map((layer) => layer.end_lsn - minLsn));
  const getX = (page) => PLOT.left + (Math.min(page, endPage) / endPage) * (PLOT.right - PLOT.left);
  const getY = (lsn) => PLOT.bottom - ((lsn - minLsn) / lsnSpan) * (PLOT.bottom - PLOT.top);

  const svg = createSvg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Layer map" });
  const addText = (x, y, anchor, text) => svg.append(createSvg("text", { x, y, "text-anchor": anchor }, text));
  const listTicks = (span) =>
    new Set(Array.from({ length: TICK_COUNT + 1 }, (_, index) => Math.round((span * index) / TICK_COUNT)));

  for (const offset of listTicks(lsnSpan)) {
    const y = getY(minLsn + offset);
    svg.append(createSvg("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }));
    addText(PLOT.left - 8, y + 4, "end", formatNumber(minLsn + offset));
  }
  for (const page of listTicks(endPage)) addText(getX(page), PLOT.bottom + 16, "middle", formatNumber(page));
  addText(PLOT.left - 8, 15, "end", "LSN");
  addText((PLOT.left + PLOT.right) / 2, HEIGHT - 4, "middle", "page");
  LEGEND.forEach(([classes, label], index) => {
    const x = PLOT.left + index * 135;
    svg.append(createSvg("rect", { class: `layer ${classes}`, x, y: 6, width: 14, height: 10 }));
    addText(x + 20, 15, "start", label);
  });

  // An image is a thin line, so it is drawn on top of the deltas.
  for (const layer of layers.toSorted((a, b) => (a.kind === "image") - (b.kind === "image"))) {
    const [x, y] = [getX(layer.first_page), getY(layer.end_lsn)];
    const attributes = {
      class: `layer ${layer.kind} ${layer.is_local || isInMemory(layer) ? "" : "remote"}`,
      "data-layer": layer.name,
      x,
      y,
      width: Math.max(getX(layer.last_page + 1) - x, MIN_LAYER_PIXELS),
      height: Math.max(getY(layer.start_lsn) - y, MIN_LAYER_PIXELS),
    };
    const tooltip = `${layer.name}\nLSNs ${layer.start_lsn} to ${layer.end_lsn}, ${formatBytes(layer.byte_count)}`;
    svg.append(createSvg("rect", attributes, createSvg("title", {}, tooltip)));
  }
  return svg;
}
