// The console's URLs. The page and its filters are in the fragment, so that a URL can be bookmarked and shared.

/** @param {string} path @param {Query} [query] */
export function appendQuery(path, query = {}) {
  const parameters = new URLSearchParams();
  for (const [name, value] of Object.entries(query)) {
    if (value) parameters.set(name, value);
  }
  return parameters.size === 0 ? path : `${path}?${parameters}`;
}

export function parseLocation() {
  const [path, query] = location.hash.slice(1).split(/\?(.*)/s);
  return {
    segments: path.split("/").filter((segment) => segment !== ""),
    query: Object.fromEntries(new URLSearchParams(query)),
  };
}

/** @param {string} path @param {Query} [query] */
export function navigateTo(path, query) {
  location.hash = appendQuery(path, query);
}

/** Stores the query in the URL without rendering the page again. @param {Query} query */
export function replaceQuery(query) {
  history.replaceState(null, "", `#${appendQuery(`/${parseLocation().segments.join("/")}`, query)}`);
}

/** Stores a value with this entry of the browser's history, until its query is replaced. @param {string} name @param {unknown} value */
export function saveViewState(name, value) {
  history.replaceState({ ...history.state, [name]: value }, "");
}

/** Returns the value that this entry had before the user left or reloaded it. @param {string} name */
export function getViewState(name) {
  return history.state?.[name];
}
