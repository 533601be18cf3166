package latchkey.server.oidc;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The company's OpenID provider, and what is asked of its ID tokens.
 *
 * @param ca who signs its certificate, if not an authority that Java trusts
 * @param requireAcr unless empty, the token's {@code acr} is one of these
 * @param requireAmr unless empty, the token's {@code amr} has one of these
 * @param providerRequiresSecondFactor the operator's word, for a provider whose tokens show none
 * @param maxAgeS how long ago the provider may have last checked the user
 * @param redirectUris where a browser may be sent back to, besides a command on its own machine
 */
public record OidcOptions(
    String issuer,
    String clientId,
    Optional<Path> clientSecretFile,
    Optional<Path> ca,
    List<String> scopes,
    String subjectClaim,
    List<String> requireAcr,
    List<String> requireAmr,
    boolean providerRequiresSecondFactor,
    Optional<Integer> maxAgeS,
    List<String> redirectUris) {
  public boolean mayLackASecondFactor() {
    return requireAcr.isEmpty() && requireAmr.isEmpty() && !providerRequiresSecondFactor;
  }

  /** RFC 8252 §7.3 has a command pick its own port. */
  boolean allowsRedirectTo(String uri) {
    return redirectUris.contains(uri)
        || uri.matches("http://127\\.0\\.0\\.1:[1-9][0-9]{0,4}/callback");
  }
}
