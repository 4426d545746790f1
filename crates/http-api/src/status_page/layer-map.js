// Draws a layer map: pages from left to right, LSNs from bottom to top.

import { createSvg, formatBytes, formatNumber } from "/status/format.js";

const WIDTH = 860;
const HEIGHT = 390;
const DIGIT_PIXELS = 7;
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
  const minLsn = layers.map((layer) => layer.start_lsn).reduce((a, b) => (a < b ? a : b));
  const lsnSpan = layers.map((layer) => layer.end_lsn - minLsn).reduce((a, b) => (a > b ? a : b), 1n);
  const left = Math.max(84, formatNumber(minLsn + lsnSpan).length * DIGIT_PIXELS);
  const plot = { left, right: WIDTH - 28, top: 34, bottom: HEIGHT - 38 };
  const getX = (page) => plot.left + (Math.min(page, endPage) / endPage) * (plot.right - plot.left);
  const getY = (lsn) => plot.bottom - (Number(lsn - minLsn) / Number(lsnSpan)) * (plot.bottom - plot.top);

  const svg = createSvg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Layer map" });
  const addText = (x, y, anchor, text) => svg.append(createSvg("text", { x, y, "text-anchor": anchor }, text));
  const listTicks = (span) =>
    new Set(Array.from({ length: TICK_COUNT + 1 }, (_, index) => (BigInt(span) * BigInt(index)) / BigInt(TICK_COUNT)));

  for (const offset of listTicks(lsnSpan)) {
    const y = getY(minLsn + offset);
    svg.append(createSvg("line", { x1: plot.left, x2: plot.right, y1: y, y2: y }));
    addText(plot.left - 8, y + 4, "end", formatNumber(minLsn + offset));
  }
  for (const page of listTicks(endPage)) addText(getX(Number(page)), plot.bottom + 16, "middle", formatNumber(page));
  addText(plot.left - 8, 15, "end", "LSN");
  addText((plot.left + plot.right) / 2, HEIGHT - 4, "middle", "page");
  LEGEND.forEach(([classes, label], index) => {
    const x = plot.left + index * 135;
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
