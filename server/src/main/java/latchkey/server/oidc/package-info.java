/** Single sign-on's calls to an OpenID provider. */
@NullMarked
package latchkey.server.oidc;

import org.jspecify.annotations.NullMarked;
