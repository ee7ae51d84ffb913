// Package notify sends a message to a web hook, or by mail. docs/watching.md has the forms of address.
package notify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wneessen/go-mail"
)

// patience bounds one delivery.
const patience = time.Minute

// A Message is the same news for people and for programs.
type Message struct {
	Subject, Text string
	JSON          any // what a hook gets
}

// A Target is where messages go. Its address may hold a secret, so it shows only its host, in errors too.
type Target struct {
	url  *url.URL
	port int
}

func (t Target) String() string { return t.url.Scheme + "://" + t.url.Host }

var mailPorts = map[string]string{"smtp": "25", "smtps": "465"}

// Parse checks an address, and sends nothing.
func Parse(address string) (t Target, err error) {
	const forms = "want https://HOST/PATH for a hook, or smtp://USER:PASSWORD@HOST:PORT?from=ADDRESS&to=ADDRESS for mail"
	if t.url, err = url.Parse(address); err != nil || t.url.Hostname() == "" {
		return t, errors.New(forms + "; write a / ? # or % in a password as %2F %3F %23 or %25")
	} else if t.url.Scheme == "http" || t.url.Scheme == "https" {
		return t, nil
	} else if mailPorts[t.url.Scheme] == "" {
		return t, errors.New(forms)
	}
	if t.port, err = strconv.Atoi(cmp.Or(t.url.Port(), mailPorts[t.url.Scheme])); err == nil {
		_, err = t.letter(Message{})
	}
	if err == nil {
		_, err = t.mailer()
	}
	return t, err
}

func (t Target) letter(m Message) (*mail.Msg, error) {
	// A plus is common in an address, and a space is not.
	query, err := url.ParseQuery(strings.ReplaceAll(t.url.RawQuery, "+", "%2B"))
	if err != nil || !slices.Equal(slices.Sorted(maps.Keys(query)), []string{"from", "to"}) || len(query["from"]) > 1 {
		return nil, errors.New("mail takes ?from=ADDRESS&to=ADDRESS, with another &to= for each further reader")
	}
	letter := mail.NewMsg(mail.WithNoDefaultUserAgent())
	letter.Subject(m.Subject)
	letter.SetBodyString(mail.TypeTextPlain, m.Text)
	return letter, errors.Join(letter.From(query.Get("from")), letter.To(query["to"]...))
}

// mailer insists on TLS, except to this machine.
func (t Target) mailer() (*mail.Client, error) {
	options, auth := []mail.Option{mail.WithPort(t.port), mail.WithTimeout(patience)}, mail.SMTPAuthAutoDiscover
	if ip, _ := netip.ParseAddr(t.url.Hostname()); t.url.Scheme == "smtps" {
		options = append(options, mail.WithSSL())
	} else if ip.IsLoopback() || t.url.Hostname() == "localhost" {
		options, auth = append(options, mail.WithTLSPolicy(mail.NoTLS)), mail.SMTPAuthPlain
	}
	if user := t.url.User; user != nil {
		password, _ := user.Password()
		options = append(options, mail.WithSMTPAuth(auth), mail.WithUsername(user.Username()), mail.WithPassword(password))
	}
	return mail.NewClient(t.url.Hostname(), options...)
}

// Send returns nil only if the other side has taken the message.
func (t Target) Send(ctx context.Context, m Message) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if t.port == 0 {
		err = t.post(ctx, m)
	} else {
		err = t.mail(ctx, m)
	}
	if withAddress, ok := errors.AsType[*url.Error](err); ok {
		err = withAddress.Err
	}
	if err != nil {
		return fmt.Errorf("notify %v: %w", t, err)
	}
	return nil
}

func (t Target) mail(ctx context.Context, m Message) error {
	letter, err := t.letter(m)
	mailer, bad := t.mailer()
	if err = cmp.Or(err, bad); err != nil {
		return err
	}
	return mailer.DialAndSendWithContext(ctx, letter)
}

// hooks follows no redirect, since that can turn a POST into a GET which succeeds and tells nobody.
var hooks = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func (t Target) post(ctx context.Context, m Message) error {
	body, err := json.Marshal(m.JSON)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	reply, err := hooks.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode/100 != 2 {
		return fmt.Errorf("it answered with the status %d", reply.StatusCode)
	}
	return nil
}
