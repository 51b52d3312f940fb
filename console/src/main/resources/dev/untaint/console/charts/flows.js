// The spread of taint between services. Flows have cycles, so this Sankey diagram has two columns: cause and consequence.

import { createSvgElement } from "../ui/dom.js";
import { createEmptyState } from "../ui/layout.js";
import { formatCount, formatQuantity } from "../ui/text.js";
import { CHART_WIDTH, createChart, createLabel, createTooltip, shortenName, sumValues } from "./svg.js";

/** Smaller flows are only counted. */
const MAX_FLOW_COUNT = 16;
const LEFT = 200;
const RIGHT = CHART_WIDTH - 272;
const MAX_NAME_LENGTH = 29;
const NODE_WIDTH = 8;
const NODE_GAP = 18;
const TOTAL_THICKNESS = 190;
const COLOR_COUNT = 6;

/** @param {Api.Flow} flow @param {"from" | "to"} side */
function getNodeName(flow, side) {
  return `${flow[side]}/${flow[`${side}_handler`]}`;
}

/**
 * Stacks the flows of one column by handler.
 * @param {Api.Flow[]} flows @param {"from" | "to"} side @param {(flow: Api.Flow) => number} getThickness
 */
function layOutColumn(flows, side, getThickness) {
  /** @type {Map<Api.Flow, number>} */
  const centers = new Map();
  let y = NODE_GAP / 2;
  const nodes = [...new Set(flows.map((flow) => getNodeName(flow, side)))].map((name) => {
    const top = y;
    const nodeFlows = flows.filter((flow) => getNodeName(flow, side) === name);
    for (const flow of nodeFlows) {
      centers.set(flow, y + getThickness(flow) / 2);
      y += getThickness(flow);
    }
    const x = side === "from" ? LEFT - NODE_WIDTH : RIGHT;
    const text = shortenName(name, MAX_NAME_LENGTH);
    const middleY = (top + y) / 2;
    const requestCount = sumValues(nodeFlows.map((flow) => flow.requests));
    const node = [
      createSvgElement("rect", { class: "node", x, y: top, width: NODE_WIDTH, height: y - top }),
      side === "from"
        ? createLabel(text, x - 6, middleY, "end")
        : createLabel(text, x + NODE_WIDTH + 6, middleY, "start"),
      side === "to" && createLabel(formatCount(requestCount), CHART_WIDTH, middleY, "end"),
    ];
    y += NODE_GAP;
    return node;
  });
  return { nodes, centers, height: y };
}

/** @param {Api.Flow[]} allFlows */
export function createFlowChart(allFlows) {
  if (allFlows.length === 0) return createEmptyState("The marked requests tainted no other request.");
  const flows = allFlows.toSorted((left, right) => right.requests - left.requests).slice(0, MAX_FLOW_COUNT);
  const total = sumValues(flows.map((flow) => flow.requests));
  /** @param {Api.Flow} flow */
  const getThickness = (flow) => Math.max(2, (TOTAL_THICKNESS * flow.requests) / total);
  const causes = layOutColumn(flows, "from", getThickness);
  const consequences = layOutColumn(flows, "to", getThickness);
  const sources = [...new Set(flows.map((flow) => getNodeName(flow, "from")))];
  const middle = (LEFT + RIGHT) / 2;
  const links = flows.map((flow) => {
    const [startY, endY] = [causes.centers.get(flow), consequences.centers.get(flow)];
    const attributes = {
      class: `flow series-${sources.indexOf(getNodeName(flow, "from")) % COLOR_COUNT}`,
      d: `M${LEFT},${startY} C${middle},${startY} ${middle},${endY} ${RIGHT},${endY}`,
      "stroke-width": getThickness(flow),
    };
    return createSvgElement(
      "path",
      attributes,
      createTooltip(
        `${getNodeName(flow, "from")} tainted ${formatQuantity(flow.requests, "request")} of ${getNodeName(flow, "to")}`,
      ),
    );
  });
  const height = Math.max(causes.height, consequences.height);
  const omittedCount = allFlows.length - flows.length;
  const footnote =
    omittedCount > 0 && createLabel(`and ${formatQuantity(omittedCount, "smaller flow")}`, middle, height, "middle");
  return createChart(
    "Tainted requests by the handler that caused them",
    height + 10,
    links,
    causes.nodes,
    consequences.nodes,
    footnote,
  );
}
