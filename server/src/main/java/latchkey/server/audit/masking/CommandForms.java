package latchkey.server.audit.masking;

import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The commands whose keywords mislead: no keyword announces their secret, or one announces none.
 *
 * <p>A form is a pattern over words in lower case, and starts with a plain word. It counts wherever
 * it stands in a command, whatever comes before or after it. {@code WORD} is any word, {@code
 * SECRET} one to mask, and {@code END} the command's end.
 */
final class CommandForms {
  private static final String WITH_SECRETS =
      """
      aaa-server WORD(?: WORD)? host WORD(?! timeout NUMBER END)(?: [08](?= ))? SECRET
      aaa group WORD server(?: name)? WORD(?: (?:auth-|acct-)?port NUMBER){0,2} WORD SECRET
      aaa group(?! server ) WORD(?! server ) WORD SECRET
      aaa server (?:radius|tacacs\\+|ldap)(?! dynamic-author) WORD(?: vrf WORD)? WORD SECRET
      test-aaa WORD SECRET
      authserver radius WORD WORD WORD SECRET
      authserver (?:ldap|tacacs\\+|local) WORD WORD SECRET
      authserver (?:radius|tacacs\\+)-direct WORD NUMBER(?: udp| tcp| tls)? SECRET(?: WORD WORD SECRET)?
      backup (?:full-|yaml-)?config tftp WORD WORD SECRET
      backup(?: WORD){1,2} s?ftp WORD WORD WORD SECRET(?: SECRET)?
      restore config tftp WORD WORD SECRET
      restore WORD s?ftp WORD WORD WORD SECRET(?: SECRET)?
      pkcs12(?! -)(?: terminal| url WORD| \\w++:\\S*+(?= ))?+ SECRET
      import(?: WORD){1,5} (?:terminal|url WORD) SECRET
      unsupported-transceiver WORD SECRET
      pin (?:verify|verification|modify|unlock)(?: auto| enable| disable)?+ SECRET(?: SECRET)?(?: SECRET)?
      sim (?:authenticate|lock|unlock|unblock|change-pin)(?: [07](?= ))? SECRET(?: (?=NUMBER)SECRET)?
      profile create NUMBER WORD (?:pap|chap|pap_chap) WORD SECRET
      snmp (?:get|get-next|get-bulk|set) v(?:1|2c) WORD(?: vrf WORD)? SECRET
      authentication (?:plain|cipher|simple|simple-text|simple-text-auth) SECRET
      plaintext SECRET
      set name SECRET END
      masterip WORD ipsec SECRET
      localip WORD ipsec SECRET
      test-server WORD WORD WORD SECRET
      ftp: WORD WORD WORD(?! flash:| system:) SECRET END
      community-name SECRET
      snmpv3 add community WORD name SECRET
      comm-tbl SECRET
      v3user create WORD r[ow] WORD WORD SECRET(?: SECRET)?
      manager add WORD SECRET
      ciphertext SECRET
      mgmtuser add WORD SECRET
      netuser add WORD SECRET
      add NUMBER WORD NUMBER (?:ascii|hex) SECRET
      key eigrp NUMBER(?: [08])? SECRET key-id NUMBER
      key(?: [08])? SECRET key_id NUMBER
      password SECRET (?:encrypted|pbkdf2|nt-encrypted|mschap|hidden)(?: privilege NUMBER| level NUMBER)? END
      """;

  /** These count among a program's arguments too, and their first word may have a path. */
  private static final String OF_PROGRAMS =
      """
      wpa_passphrase WORD SECRET
      radtest(?: -[dtp] WORD| -[x46]){0,6}+ WORD SECRET WORD NUMBER SECRET
      radclient(?: WORD){1,16}? (?:auth|acct|status|coa|disconnect|auto) (?!-)SECRET
      vault login(?: -(?:address|namespace|ns|path|method|ca-cert|format|field) WORD| -WORD){0,6}+ (?![^ =]*+=)SECRET
      mosquitto_passwd(?: -c)? -b(?: -c)? WORD WORD SECRET
      openssl(?: WORD){1,16}? (?:-k|-hmac) SECRET
      -passin (?=pass:)SECRET
      -passout (?=pass:)SECRET
      nmcli(?: WORD){1,32}? [a-z0-9-]++\\.(?:psk|password|pin|wep-key[0-3]) SECRET(?:(?: WORD){0,32}? [a-z0-9-]++\\.(?:psk|password|pin|wep-key[0-3]) SECRET)?
      xfrm state(?: WORD){1,32}? (?:auth|auth-trunc|enc|aead) WORD SECRET(?:(?: NUMBER)? (?:auth|auth-trunc|enc) WORD SECRET)?
      """;

  private static final String WITHOUT_SECRETS =
      """
      password (?:aging|history|expire|expiry|expiration|lifetime|length|min(?:imum)?[- ][a-z-]++|max(?:imum)?[- ][a-z-]++)(?: record number)? NUMBER END
      password (?:complexity|complexity-rules|complexity-check|alert)(?: [a-z-]++){1,3}(?: NUMBER)? END
      password (?:format|change-type) [a-z0-9-]++ END
      password keychain WORD END
      lsp-password keychain WORD
      hello-password keychain WORD
      pre-shared-key key-chain WORD
      ldp password required
      authentication-order(?: (?:\\[|]|password|radius|tacplus|ldaps|local))++ END
      algorithm authentication(?: (?:password|publickey|keyboard))++ END
      authentication protocol(?: (?:password|public-key|keyboard-interactive))++ END
      crypto key (?:lock|unlock|encrypt|decrypt|move|param)
      key (?:size|length|modulus) NUMBER END
      key-chain WORD key NUMBER
      ntp (?:server|peer) WORD key NUMBER
      tunnel key NUMBER END
      snmp-server (?:location|contact) .++
      sys-info (?:location|contact) .++
      prefix-list WORD description .++
      line NUMBER remark .++
      interfaces WORD(?: unit NUMBER)? description WORD
      """;

  /** Their words hint at a secret that they do not have. A keyword in them still counts. */
  private static final String WITHOUT_HINTS =
      """
      login authentication WORD END
      aaa authentication (?:login|enable|ssh|telnet|http|serial|ppp|dot1x) .++
      aaa group server WORD WORD END
      enable traps .++
      snmp-server traps .++
      ntp trusted-key .++
      crypto key (?:ex|im)port WORD WORD
      version 3 (?:auth|noauth|priv) WORD
      set allowaccess .++
      key-chain eigrp WORD WORD END
      """;

  /** {@code second} is empty unless the second word is a plain one too. */
  private record Form(String first, String second, Pattern pattern) {
    static Form of(String line) {
      String pattern =
          line.replace("WORD", "\\S++")
              .replace("NUMBER", "[0-9]++")
              .replace("SECRET", "(?!(?:key|password|passphrase) \\S)(\\S++)")
              .replace(" END", "(?: \\((?:success|failure|redirect)\\))?$");
      String[] words = line.split(" |(?=\\()", 3);
      boolean isPlain = words[1].matches("[a-z0-9-]+|NUMBER");
      return new Form(words[0], isPlain ? words[1] : "", Pattern.compile(pattern + "(?!\\S)"));
    }

    String clue() {
      return second.isEmpty() ? first : first + "[\\s\\v]+" + second.replace("NUMBER", "[0-9]+");
    }

    boolean mayGoOnWith(String word) {
      return second.isEmpty() || second.equals("NUMBER") || second.equals(word);
    }
  }

  private static final Map<String, List<Form>> FOR_KEYWORDS =
      byFirstWord(WITH_SECRETS + WITHOUT_SECRETS);
  private static final Map<String, List<Form>> FOR_HINTS =
      byFirstWord(WITHOUT_SECRETS + WITHOUT_HINTS);
  private static final Map<String, List<Form>> FOR_PROGRAMS = byFirstWord(OF_PROGRAMS);

  private CommandForms() {}

  /** A command with none of these has no secret that a form would find. */
  static Stream<String> keywordClues() {
    return (WITH_SECRETS + OF_PROGRAMS).lines().map(Form::of).map(Form::clue);
  }

  /**
   * Hides the secrets of the forms that it has. Gives the places of words that announce no more.
   */
  static BitSet hideIn(MaskedCommand command) {
    return match(command, FOR_KEYWORDS, false);
  }

  /** Hides the secrets that Unix programs take by their place. */
  static void hideInArguments(MaskedCommand command) {
    match(command, FOR_PROGRAMS, true);
  }

  /** The places of words that hint at nothing. */
  static BitSet settledIn(MaskedCommand command) {
    return match(command, FOR_HINTS, false);
  }

  private static Map<String, List<Form>> byFirstWord(String forms) {
    return forms.lines().map(Form::of).collect(groupingBy(Form::first));
  }

  private static BitSet match(
      MaskedCommand command, Map<String, List<Form>> forms, boolean withPaths) {
    var settled = new BitSet(0);
    Joined joined = null;
    for (int at = 0; at < command.size(); at = settled.nextClearBit(at + 1)) {
      String first = withPaths ? command.name(at) : command.word(at);
      List<Form> known = forms.getOrDefault(first, List.of());
      for (int i = 0; i < known.size(); i++) {
        Form form = known.get(i);
        if (!form.mayGoOnWith(command.word(at + 1))) {
          continue;
        }
        joined = joined == null ? new Joined(command) : joined;
        int start = joined.starts[at] + command.word(at).length() - first.length();
        Matcher found = form.pattern().matcher(joined.text).region(start, joined.text.length());
        if (found.lookingAt()) {
          for (int group = 1; group <= found.groupCount() && found.start(group) >= 0; group++) {
            command.hide(joined.firstWordFrom(found.start(group)));
          }
          settled.set(at, found.groupCount() > 0 ? at + 1 : joined.firstWordFrom(found.end()));
        }
      }
    }
    return settled;
  }

  /** A command's words with one space before each, and none inside any. */
  private static final class Joined {
    final StringBuilder text = new StringBuilder();
    final int[] starts;

    Joined(MaskedCommand command) {
      starts = new int[command.size()];
      for (int at = 0; at < starts.length; at++) {
        starts[at] = text.append(' ').length();
        text.append(command.word(at));
        for (int i = starts[at]; i < text.length(); i++) {
          if (Splitting.isSpace(text.charAt(i))) {
            text.setCharAt(i, '_');
          }
        }
      }
    }

    int firstWordFrom(int offset) {
      int at = Arrays.binarySearch(starts, offset);
      return at >= 0 ? at : -at - 1;
    }
  }
}
