package latchkey.server.api.http;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the number of headers or trailers. Netty limits their bytes, yet an empty one takes 90.
 */
record FewHeaders(DefaultHttpHeadersFactory unlimited) implements HttpHeadersFactory {
  private static final int MOST = 100;

  @Override
  public HttpHeaders newHeaders() {
    var count = new AtomicInteger();
    return unlimited
        .withNameValidator(
            name -> {
              if (count.incrementAndGet() > MOST) {
                throw new TooLongHttpHeaderException("more than " + MOST + " headers");
              }
              unlimited.getNameValidator().validateName(name);
            })
        .newHeaders();
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
