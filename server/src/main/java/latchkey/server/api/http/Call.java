package latchkey.server.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import latchkey.api.RequestAge;
import latchkey.model.Refused;
import org.jspecify.annotations.Nullable;

/** One request. Its body is empty until the endpoint has admitted it and it has arrived. */
public final class Call {
  static final String BEARER = "Bearer ";
  private static final long SLOW_MS = 1000;

  /** A command's sign-in and its handshakes count toward its age, and take less than this. */
  private static final long OLD_MS = 2000;

  /** A smaller one is joined to the next, since each array costs 20 bytes beyond its contents. */
  private static final int SMALL_CHUNK_BYTES = 256;

  private final QueryStringDecoder target;
  private final @Nullable String authorization;
  private final boolean fromConsole;
  private final boolean fromAnotherSite;
  private final InetSocketAddress peer;
  private final List<byte[]> chunks = new ArrayList<>(1);
  private final long declaredBytes;
  private final long arrivedNanos;
  private final long ageMs;
  private final Stalls stalls;
  private final Executor thread;
  private long bodyBytes;
  private String sender = "";
  private volatile boolean cameSlowly;

  Call(
      HttpRequest head, InetSocketAddress peer, long arrivedNanos, Stalls stalls, Executor thread) {
    this.thread = thread;
    this.arrivedNanos = arrivedNanos;
    this.stalls = stalls;
    this.target = new QueryStringDecoder(head.uri());
    this.fromConsole = Browsers.isConsole(head.headers());
    this.fromAnotherSite = Browsers.isFromAnotherSite(head.headers());
    this.authorization =
        fromConsole
            ? Browsers.authorization(head.headers())
            : head.headers().get(HttpHeaderNames.AUTHORIZATION);
    this.peer = peer;
    this.ageMs = ageIn(head.headers().get(RequestAge.HEADER));
    this.declaredBytes =
        !head.decoderResult().isSuccess() || HttpUtil.isTransferEncodingChunked(head)
            ? -1
            : HttpUtil.getContentLength(head, 0L);
  }

  /** The one that read the request, and will write the reply. */
  public Executor thread() {
    return thread;
  }

  /** An age that cannot be read may be any. */
  private static long ageIn(@Nullable String header) {
    return header == null
        ? 0
        : header.matches("[0-9]{1,9}") ? Long.parseLong(header) : Integer.MAX_VALUE;
  }

  public String path() {
    return target.rawPath();
  }

  /** Its body takes no room from other senders' bodies. Call it while the request is admitted. */
  public void giveRoomOf(String sender) {
    this.sender = sender;
  }

  /** Large bodies with the same one share their memory. */
  String room() {
    return path() + ' ' + sender;
  }

  /** The address that the request came from. */
  public String source() {
    return peer.getAddress().getHostAddress();
  }

  /** The longest that this request can have been at this machine, and the age that it came with. */
  public long waitedMs() {
    return ageMs + hereMs();
  }

  private long hereMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivedNanos);
  }

  /** Whether it came old or slowly, or this process has stood still since it began to come. */
  public boolean wasHeldUp() {
    return ageMs > OLD_MS || cameSlowly || stalls.anySince(arrivedNanos);
  }

  void complete() {
    cameSlowly = hereMs() > SLOW_MS;
  }

  /** By the headers. A chunked body may be of any size. */
  public boolean mayExceed(int bytes) {
    return declaredBytes < 0 || exceeds(bytes);
  }

  /** By the headers. */
  public boolean exceeds(int bytes) {
    return declaredBytes > bytes;
  }

  /** Whether its credential comes and goes in a cookie. */
  public boolean isFromConsole() {
    return fromConsole;
  }

  boolean isFromAnotherSite() {
    return fromAnotherSite;
  }

  public String bearer() {
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new Rejection(401, "credential_required", "Send 'Authorization: Bearer CREDENTIAL'.");
    }
    return authorization.substring(BEARER.length()).strip();
  }

  public Map<String, List<String>> query() {
    try {
      return target.parameters();
    } catch (IllegalArgumentException e) {
      throw Refused.invalid("The query is not percent-encoded correctly.");
    }
  }

  /** Each stream reads it from its start. */
  public InputStream body() {
    return new SequenceInputStream(
        Collections.enumeration(chunks.stream().map(ByteArrayInputStream::new).toList()));
  }

  long bodyBytes() {
    return bodyBytes;
  }

  void append(ByteBuf chunk) {
    bodyBytes += chunk.readableBytes();
    byte[] start =
        !chunks.isEmpty() && chunks.getLast().length < SMALL_CHUNK_BYTES
            ? chunks.removeLast()
            : new byte[0];
    byte[] joined = Arrays.copyOf(start, start.length + chunk.readableBytes());
    chunk.getBytes(chunk.readerIndex(), joined, start.length, chunk.readableBytes());
    chunks.add(joined);
  }
}
