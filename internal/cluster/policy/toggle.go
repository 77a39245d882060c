package policy

import "errors"

type toggle struct{ to *bool }

func (t toggle) String() string {
	if *t.to {
		return "on"
	}
	return "off"
}

func (t toggle) set(text string) error {
	if text != "on" && text != "off" {
		return errors.New("give on or off")
	}
	*t.to = text == "on"
	return nil
}
