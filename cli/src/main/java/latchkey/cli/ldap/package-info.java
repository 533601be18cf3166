/** Reads people and their groups from an LDAP directory. */
@NullMarked
package latchkey.cli.ldap;

import org.jspecify.annotations.NullMarked;
