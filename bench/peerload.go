// Peerload mints one-time passwords and redeems them at Latchkey, etcd or Vault, on held
// connections. It checks every answer, and prints one line of JSON. peers.py runs it.
package main

import (
	"bytes"
	"crypto/md5"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

// A target is the file that peers.py writes for a running system.
type target struct {
	System, URL, CA, Tacacs string
	Credentials             []string
	Devices                 []struct{ Name, Address, Secret string }
}

type ticket struct{ User, Token string }

// A client has connections of its own, and one request out at a time.
type client interface {
	mint() ticket
	redeem(ticket) bool
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type api struct {
	url  string
	http *http.Client
}

func newAPI(to target, http2 bool) api {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(to.CA)))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: http2}
	return api{to.URL, &http.Client{Transport: transport}}
}

// post waits and asks again when it is told to. That time counts as part of the request's wait.
func (a api) post(path, contentType, credential string, body []byte) (int, []byte) {
	for {
		request := must(http.NewRequest("POST", a.url+path, bytes.NewReader(body)))
		request.Header.Set("Content-Type", contentType)
		if credential != "" {
			request.Header.Set("Authorization", "Bearer "+credential)
		}
		reply := must(a.http.Do(request))
		text := must(io.ReadAll(reply.Body))
		reply.Body.Close()
		if reply.Header.Get("Retry-After") == "" {
			return reply.StatusCode, text
		}
		time.Sleep(time.Second)
	}
}

func (a api) json(path, credential, name, value string, into any) bool {
	body := must(json.Marshal(map[string]string{name: value}))
	status, text := a.post(path, "application/json", credential, body)
	return status == http.StatusOK && json.Unmarshal(text, into) == nil
}

type latchkey struct {
	api
	credentials    []string
	device, secret string
	tacacs         net.Conn
}

func newLatchkey(to target, number int) client {
	device := to.Devices[number%len(to.Devices)]
	dialler := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(device.Address)}}
	return latchkey{newAPI(to, false), to.Credentials, device.Name, device.Secret, must(dialler.Dial("tcp", to.Tacacs))}
}

func (l latchkey) mint() (minted ticket) {
	job := int(math.Pow(float64(len(l.credentials)), rand.Float64())) - 1 // About Zipf's law.
	l.json("/v1/tokens", l.credentials[job], "device", l.device, &minted)
	return
}

// redeem is a PAP login, on a new port.
func (l latchkey) redeem(minted ticket) bool {
	fields := []string{minted.User, fmt.Sprint("tty", rand.Uint32()), "192.0.2.7", minted.Token}
	body := []byte{1, 1, 2, 1, 0, 0, 0, 0}
	for at, field := range fields {
		body[4+at] = byte(len(field))
		body = append(body, field...)
	}
	const singleConnect = 4
	header := binary.BigEndian.AppendUint32([]byte{0xc1, 1, 1, singleConnect}, rand.Uint32())
	header = binary.BigEndian.AppendUint32(header, uint32(len(body)))
	must(l.tacacs.Write(slices.Concat(header, l.obfuscate(header, body))))
	must(io.ReadFull(l.tacacs, header))
	reply := make([]byte, binary.BigEndian.Uint32(header[8:]))
	must(io.ReadFull(l.tacacs, reply))
	return l.obfuscate(header, reply)[0] == 1
}

// obfuscate follows RFC 8907 section 4.5, and is its own inverse.
func (l latchkey) obfuscate(header, body []byte) []byte {
	seed := slices.Concat(header[4:8], []byte(l.secret), header[0:1], header[2:3])
	pad := md5.Sum(seed)
	for at := range body {
		if at > 0 && at%md5.Size == 0 {
			pad = md5.Sum(slices.Concat(seed, pad[:]))
		}
		body[at] ^= pad[at%md5.Size]
	}
	return body
}

type vault struct {
	api
	credential string
}

func (v vault) mint() ticket {
	var reply struct {
		Data struct{ Key, Username string }
	}
	v.json("/v1/ssh/creds/login", v.credential, "ip", "192.0.2.7", &reply)
	return ticket{reply.Data.Username, reply.Data.Key}
}

func (v vault) redeem(minted ticket) bool {
	var reply struct{ Data struct{ Username string } }
	return v.json("/v1/ssh/verify", "", "otp", minted.Token, &reply) && reply.Data.Username == minted.User
}

// etcd speaks gRPC. A mint is a put, and a redemption is a compare-and-set.
type etcd struct{ api }

// field is one length-delimited field of a protocol buffer.
func field(number byte, parts ...[]byte) []byte {
	content := slices.Concat(parts...)
	return append(binary.AppendUvarint([]byte{number<<3 | 2}, uint64(len(content))), content...)
}

// call returns what follows the reply's first field, which is a short header.
func (e etcd) call(method string, fields ...[]byte) []byte {
	message := slices.Concat(fields...)
	frame := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))
	_, reply := e.post("/etcdserverpb.KV/"+method, "application/grpc", "", append(frame, message...))
	if len(reply) < len(frame)+2 {
		log.Fatal("etcd failed a ", method)
	}
	return reply[len(frame)+2+int(reply[len(frame)+1]):]
}

func (e etcd) mint() ticket {
	key := fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	e.call("Put", field(1, []byte(key)), field(2, []byte("unspent")))
	return ticket{Token: key}
}

func (e etcd) redeem(minted ticket) bool {
	key := field(1, []byte(minted.Token))
	byValue, succeeded := []byte{2 << 3, 3}, []byte{2 << 3, 1}
	isUnspent := field(1, byValue, field(3, []byte(minted.Token)), field(7, []byte("unspent")))
	spend := field(2, field(2, key, field(2, []byte("spent"))))
	return bytes.HasPrefix(e.call("Txn", isUnspent, spend), succeeded)
}

func newClient(to target, number int) client {
	switch to.System {
	case "etcd":
		return etcd{newAPI(to, true)}
	case "vault":
		return vault{newAPI(to, false), to.Credentials[0]}
	}
	return newLatchkey(to, number)
}

// A tally has the waits in ms of the logins that ended within its time, and every wrong answer.
type tally struct {
	sync.Mutex
	from, until        time.Time
	mints, redemptions []float64
	wrong              int
}

// logIn also shows one token in a hundred a second time, which must fail.
func (t *tally) logIn(by client, askedAt time.Time, pause time.Duration) {
	minted := by.mint()
	mint := time.Since(askedAt)
	time.Sleep(pause)
	askedAt = time.Now()
	right := minted.Token != "" && by.redeem(minted)
	endedAt := time.Now()
	right = right && (rand.N(100) > 0 || !by.redeem(minted))
	t.Lock()
	defer t.Unlock()
	if !right {
		t.wrong++
	} else if endedAt.After(t.from) && endedAt.Before(t.until) {
		t.mints = append(t.mints, mint.Seconds()*1000)
		t.redemptions = append(t.redemptions, endedAt.Sub(askedAt).Seconds()*1000)
	}
}

func ranks(waits []float64) [2]float64 {
	slices.Sort(waits)
	at := func(percent int) float64 { return math.Round(waits[len(waits)*percent/100]*100) / 100 }
	return [2]float64{at(50), at(99)}
}

func main() {
	rate := flag.Float64("rate", 0, "logins a second, at random times; 0 keeps every client busy")
	count := flag.Int("clients", 64, "how many logins can be under way")
	warmUp := flag.Duration("warmup", 10*time.Second, "the time before measuring")
	measured := flag.Duration("time", 10*time.Second, "the time to measure")
	flag.Parse()
	var to target
	if err := json.Unmarshal(must(os.ReadFile(flag.Arg(0))), &to); err != nil {
		log.Fatal(err)
	}
	idle := make(chan client, *count)
	for number := range *count {
		connected := newClient(to, number)
		connected.mint()
		idle <- connected
	}

	results := tally{from: time.Now().Add(*warmUp), until: time.Now().Add(*warmUp + *measured)}
	var open sync.WaitGroup
	for due := time.Now(); time.Now().Before(results.until); {
		if *rate == 0 {
			by := <-idle
			open.Go(func() { results.logIn(by, time.Now(), 0); idle <- by })
			continue
		}
		due = due.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		askedAt := time.Now()
		// The pause keeps a redemption from always coming just after a commit.
		open.Go(func() { by := <-idle; results.logIn(by, askedAt, rand.N(20*time.Millisecond)); idle <- by })
	}
	open.Wait()

	fmt.Printf("%s\n", must(json.Marshal(map[string]any{
		"logins_per_s":      int(float64(len(results.mints)) / measured.Seconds()),
		"mint_p50_p99_ms":   ranks(results.mints),
		"redeem_p50_p99_ms": ranks(results.redemptions),
		"wrong":             results.wrong,
	})))
	if results.wrong > 0 {
		os.Exit(1)
	}
}
