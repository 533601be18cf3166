# The same as sets.json, for both providers.
resource "ise_tacacs_command_set" "desk" {
  name = "Help Desk" // as in the console
  commands = [
    { grant = "DENY", command = "show", arguments = "run" },
    {
      grant   = "PERMIT"
      command = "sh*"
    },
    { grant = "PERMIT", command = "clear", arguments = "counters Gig.*" },
  ]
  depends_on = [ise_tacacs_profile.admin]
}

resource "ciscoise_tacacs_command_sets" "most" {
  parameters {
    name             = "Most"
    permit_unmatched = "true"
    commands {
      command_list {
        grant     = "DENY_ALWAYS"
        command   = "relo??"
        arguments = "*"
      }
    }
  }
}

resource "ise_tacacs_profile" "admin" {
  name = "Admin"
  session_attributes = [
    { type = "MANDATORY", name = "priv-lvl", value = "15" },
    { type = "OPTIONAL", name = "cisco-av-pair", value = "shell:roles=\"vdc-operator\"" }
  ]
}

resource "ise_tacacs_command_set" "computed" {
  name             = "Computed"
  permit_unmatched = true
  commands         = concat(local.denies, [{ grant = "DENY", command = "${var.word}" }])
}
