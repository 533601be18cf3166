# Has Oxidized mint a token before each login, retries included. A node's name is its name in
# Latchkey. Set `input: {default: ssh}`, or a failed login is tried again over telnet.
#
#   ruby -r ./latchkey.rb -S oxidized
require 'json'
require 'open3'
require 'oxidized'

module LatchkeyTokens
  def run_input(input)
    reply, problem, status = Open3.capture3('latchkey', 'token', '--json', '--', name)
    unless status.success?
      warn "#{name}: #{problem}"
      return false
    end
    minted = JSON.parse(reply)
    auth.update(username: minted['user'], password: minted['token'])
    super
  end
end

Oxidized::Node.prepend(LatchkeyTokens)
