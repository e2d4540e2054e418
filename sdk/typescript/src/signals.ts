/** The calls that wait on each signal, and the one listener that tells them. */
const watched = new WeakMap<AbortSignal, { listeners: Set<() => void>; tell: () => void }>();

/**
 * Returns what ends the listening. A signal gets one listener however many calls share it, since Node.js
 * goes through all of a signal's listeners to add or remove one.
 */
export function onAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  if (signal === undefined) return () => {};
  const { listeners, tell } = watched.get(signal) ?? watch(signal);
  listeners.add(listener);
  return () => {
    if (!listeners.delete(listener) || listeners.size > 0) return;
    signal.removeEventListener("abort", tell);
    watched.delete(signal);
  };
}

function watch(signal: AbortSignal) {
  const listeners = new Set<() => void>();
  const tell = () => {
    for (const listener of listeners) listener();
  };
  signal.addEventListener("abort", tell);
  watched.set(signal, { listeners, tell });
  return { listeners, tell };
}
