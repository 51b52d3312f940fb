// The admin token of this browser tab. It is never in a URL or a cookie, so no other origin can make a request with it.

const STORAGE_KEY = "untaint.token";
const events = new EventTarget();

export function getToken() {
  return sessionStorage.getItem(STORAGE_KEY);
}

/** @param {string} token */
export function startSession(token) {
  sessionStorage.setItem(STORAGE_KEY, token);
  events.dispatchEvent(new Event("change"));
}

export function endSession() {
  sessionStorage.removeItem(STORAGE_KEY);
  events.dispatchEvent(new Event("change"));
}

/** @param {() => void} listener */
export function onSessionChange(listener) {
  events.addEventListener("change", listener);
}
