package latchkey.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** A host, by name or address, and a port. Nothing is looked up until it is used. */
public record Endpoint(String host, int port) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9]([A-Za-z0-9_.-]{0,252})");

  /** Reads {@code host:port}, with an IPv6 address in brackets. */
  public static Endpoint parse(String text) {
    int colon = text.lastIndexOf(':');
    if (colon < 0) {
      throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
    }
    String host = text.substring(0, colon);
    boolean bracketed = host.startsWith("[") && host.endsWith("]");
    return new Endpoint(
        host(bracketed ? host.substring(1, host.length() - 1) : host),
        port(text.substring(colon + 1)));
  }

  static String host(String text) {
    if (NAME.matcher(text).matches() || isAddress(text)) {
      return text;
    }
    throw new IllegalArgumentException("'" + text + "' is not a host name or an IP address");
  }

  static int port(String text) {
    int port = text.matches("[0-9]{1,5}") ? Integer.parseInt(text) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("'" + text + "' is not a port from 1 to 65535");
    }
    return port;
  }

  /** Whether only this machine can reach the host, as far as its spelling shows. */
  static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (isAddress(host) && InetAddress.ofLiteral(host).isLoopbackAddress());
  }

  private static boolean isAddress(String text) {
    try {
      return !text.startsWith("[") && InetAddress.ofLiteral(text) != null;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** The same port of another host. */
  Endpoint on(String otherHost) {
    return new Endpoint(otherHost, port);
  }

  /** For dialling: the name is looked up at each dial, so a peer's address may change. */
  public InetSocketAddress unresolved() {
    return InetSocketAddress.createUnresolved(host, port);
  }

  public InetSocketAddress resolve() {
    var address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new IllegalStateException("cannot find the address of " + host);
    }
    return address;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
