/** The ranges of part and timer keys. Below the first, a key is the stream of a connection. */

export const FIRST_LOG_KEY = 2 ** 50;
export const FIRST_APPLICATION_KEY = 2 ** 51;
