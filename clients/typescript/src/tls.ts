import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { join } from "node:path";
import { type ConnectionOptions, connect, createSecureContext, type DetailedPeerCertificate, type PeerCertificate, type SecureContext, type TLSSocket } from "node:tls";
import { invalid } from "./error.js";
import { fetchThrough } from "./http.js";

/** Returns a function that reads the certificates in a directory. It parses them, which is slow, only if they have changed. */
function certsIn(dir: string): () => SecureContext {
  let last: { files: string; context: SecureContext } | undefined;
  return () => {
    const [ca, cert, key] = ["ca.crt", "client.crt", "client.key"].map((name) => readFileSync(join(dir, name), "utf8"));
    // Without its key, a connection would show no certificate, and its calls would be refused for good.
    if (!ca || !cert || !key) throw new Error("one of the certificate files is empty");
    const files = [ca, cert, key].join();
    if (last?.files !== files) last = { files, context: createSecureContext({ ca, cert, key }) };
    return last.context;
  };
}

/** As in the Go client, any node may stand in for another, so a server is known by its role and not by its name. */
function objectionTo(server: PeerCertificate, dir: string): Error | undefined {
  if (server.subject.OU !== "node") return new Error("the server's certificate is not a node's");
  const plain = (serial: string) => serial.replaceAll(":", "").replace(/^0+(?=.)/, "").toLowerCase();
  try {
    const revoked = readFileSync(join(dir, "revoked"), "utf8").split(/\s+/).map(plain);
    return revoked.includes(plain(server.serialNumber)) ? new Error("the server's certificate has been revoked") : undefined;
  } catch (error) {
    return (error as NodeJS.ErrnoException).code === "ENOENT" ? undefined : (error as Error);
  }
}

/** Says why a chain that has passed its handshake would no longer. */
function lapseOf(server: DetailedPeerCertificate, dir: string): Error | undefined {
  const chain = new Set([server]);
  for (const link of chain) if (link.issuerCertificate) chain.add(link.issuerCertificate);
  if ([...chain].some((link) => Date.parse(link.valid_to) < Date.now())) return new Error("the server's certificate has expired");
  try {
    const listed = readFileSync(join(dir, "ca.crt"), "utf8").match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g) ?? [];
    const signed = (pem: string) => [...chain].some((link) => new X509Certificate(link.raw).verify(new X509Certificate(pem).publicKey));
    return listed.length === 0 || listed.some(signed) ? undefined : new Error("the server's authority has left ca.crt");
  } catch {
    return undefined; // The file is being replaced.
  }
}

/** Connects to a node, and hangs up within a second once its certificate is revoked, has expired or has lost its authority. */
function connectToNode(options: ConnectionOptions, dir: string): TLSSocket {
  const socket = connect({ ...options, checkServerIdentity });
  function checkServerIdentity(_host: string, server: PeerCertificate): Error | undefined {
    const checks = setInterval(() => {
      const objection = objectionTo(server, dir) ?? lapseOf(server as DetailedPeerCertificate, dir);
      if (objection) socket.destroy(objection);
    }, 1000).unref();
    socket.once("close", () => clearInterval(checks));
    return objectionTo(server, dir);
  }
  return socket;
}

/** Returns as much of `fetch` as the client uses, with the certificates in a directory. The global one cannot present any. */
export function fetchWithCerts(dir: string): typeof fetch {
  const certs = certsIn(dir);
  try {
    certs();
  } catch (error) {
    throw invalid(`cannot use the certificates in ${dir}: ${(error as Error).message}; make them with 'waybill cert create'`);
  }
  // Reading the files for each connection lets them be replaced while the program runs.
  const agent = Object.assign(new Agent({ keepAlive: true, timeout: 60_000 }), {
    createConnection: (options: ConnectionOptions) => connectToNode({ ...options, secureContext: certs() }, dir),
  });
  return fetchThrough(request, agent);
}
