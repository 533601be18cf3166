# Logs in with Authen::TacacsPlus, and prints "pass" or "fail".
# usage: perl_client.pl HOST:PORT SECRET USER PASSWORD ascii|pap
use strict;
use warnings;
use Authen::TacacsPlus;

my ( $server, $secret, $user, $password, $method ) = @ARGV;
my ( $host, $port ) = split /:/, $server;
my $client = Authen::TacacsPlus->new(
    Host    => $host,
    Port    => $port,
    Key     => $secret,
    Timeout => 10
) or die Authen::TacacsPlus::errmsg();
my $type =
  $method eq 'pap'
  ? Authen::TacacsPlus::TAC_PLUS_AUTHEN_TYPE_PAP()
  : Authen::TacacsPlus::TAC_PLUS_AUTHEN_TYPE_ASCII();
print $client->authen( $user, $password, $type ) ? "pass\n" : "fail\n";
$client->close();
