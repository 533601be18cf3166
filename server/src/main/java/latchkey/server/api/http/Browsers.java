package latchkey.server.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a browser keeps a credential where no script can read it and no other site can use it. */
public final class Browsers {
  /**
   * The cookie counts only beside this header. A page of another origin cannot send one without a
   * CORS preflight, and no preflight is ever granted.
   */
  private static final String CONSOLE_HEADER = "Latchkey-Console";

  private static final String COOKIE = "__Host-latchkey";
  private static final String ATTRIBUTES = "; Path=/; Secure; HttpOnly; SameSite=Strict";

  private Browsers() {}

  public static Reply keeping(String credential, Reply reply) {
    return reply.with(Map.of("Set-Cookie", COOKIE + "=" + credential + ATTRIBUTES));
  }

  public static Reply forgetting(Reply reply) {
    return reply.with(Map.of("Set-Cookie", COOKIE + "=; Max-Age=0" + ATTRIBUTES));
  }

  static boolean isConsole(HttpHeaders headers) {
    return headers.contains(CONSOLE_HEADER);
  }

  /** The cookie, as the value of an {@code Authorization} header. */
  static @Nullable String authorization(HttpHeaders headers) {
    for (String line : headers.getAll(HttpHeaderNames.COOKIE)) {
      for (Cookie cookie : ServerCookieDecoder.STRICT.decodeAll(line)) {
        if (cookie.name().equals(COOKIE)) {
          return Call.BEARER + cookie.value();
        }
      }
    }
    return null;
  }

  /** A program sends neither header. {@code Origin} comes second, as a proxy may rewrite Host. */
  static boolean isFromAnotherSite(HttpHeaders headers) {
    String site = headers.get("Sec-Fetch-Site");
    if (site != null) {
      return !site.equals("same-origin") && !site.equals("none");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    return origin != null && !origin.equals("https://" + headers.get(HttpHeaderNames.HOST));
  }
}
