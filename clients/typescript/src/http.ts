import { Agent, request as plainRequest } from "node:http";
import { pipeline, Readable, Transform } from "node:stream";

/** What the client's own fetch takes besides. */
export interface OwnInit extends RequestInit {
  /** Is called once the request has a connection whose handshake is over. */
  onConnect?: () => void;
  /** Is offered each beat that comes before the answer. The body has only those that it does not take. */
  takeBeat?: () => boolean;
}

/** Returns as much of `fetch` as the client uses. */
export function fetchThrough(request: typeof plainRequest, agent: Agent): typeof fetch {
  return (url, init?: OwnInit) =>
    new Promise((resolve, reject) => {
      const options = { agent, method: init?.method, headers: init?.headers as Record<string, string> };
      const call = request(url as URL, options, (reply) => {
        try {
          const headers = reply.headers as Record<string, string>;
          const body = init?.takeBeat ? withoutBeats(reply, init.takeBeat) : reply;
          resolve(new Response(Readable.toWeb(body) as ReadableStream, { status: reply.statusCode, headers }));
        } catch (error) {
          reject(error);
        }
      });
      // After a whole answer this does nothing, so the connection is kept.
      init?.signal?.addEventListener("abort", () => call.destroy(init.signal?.reason), { once: true });
      const connected = () => init?.onConnect?.();
      call.once("socket", (socket) => (call.reusedSocket ? connected() : socket.once("secureConnect", connected)));
      call.on("error", reject).end(init?.body);
    });
}

/**
 * Is for waits without TLS. The global fetch makes kilobytes of garbage for each beat, and keeps much of it until the next. With
 * thousands of waits, the collector then stops the program for tens of milliseconds every second.
 */
export const fetchForWaits = fetchThrough(plainRequest, new Agent({ keepAlive: true, timeout: 60_000 }));

const isSpace = (byte: number) => byte === 0x20;

function withoutBeats(reply: Readable, takeBeat: () => boolean): Readable {
  let begun = false;
  const filter = new Transform({
    transform(chunk: Buffer, _encoding, done) {
      begun ||= !chunk.every(isSpace);
      done(null, !begun && takeBeat() ? undefined : chunk);
    },
  });
  return pipeline(reply, filter, () => {}); // A failure reaches the reader through the filter.
}
