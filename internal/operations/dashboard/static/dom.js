const rootStyle = getComputedStyle(document.documentElement);

/** The colors of style.css, for use on a canvas. */
export const colors = Object.fromEntries(
  ["grid", "text", "muted", "blue", "dark-blue", "green", "amber", "red", "gray"].map((name) => [
    name,
    rootStyle.getPropertyValue(`--${name}`),
  ]),
);

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Creates an element. A string child becomes text, never markup.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Clears a canvas and returns a context whose unit is one CSS pixel.
 * @param {HTMLCanvasElement} canvas
 */
export function prepareCanvas(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "10px system-ui, sans-serif";
  return { context, width, height };
}
