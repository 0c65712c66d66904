package cli

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/alert"
)

// otherVariable matches what a shell would expand, and these commands don't.
var otherVariable = regexp.MustCompile(`\$\{|(^|[\s=/:])\$[A-Z][A-Z0-9_]+($|[\s&/:@])`)

// expandVariables replaces each ${NAME} in the targets from the environment, so that files need hold no secrets.
func (f *ruleFiles) expandVariables() error {
	for _, rule := range f.rules {
		for i := range rule.Notify {
			if err := f.expandTarget(rule.Name, &rule.Notify[i]); err != nil {
				return err
			}
		}
	}
	for i, target := range f.targets {
		if err := f.expandTarget(target.Name, &f.targets[i]); err != nil {
			return err
		}
	}
	return nil
}

func (f *ruleFiles) expandTarget(owner string, target *client.Target) (err error) {
	f.hasSecretURLs = f.hasSecretURLs || alert.VariablePattern.MatchString(target.URL)
	expand := func(text string) string {
		if otherVariable.MatchString(alert.VariablePattern.ReplaceAllString(text, "x")) {
			err = fmt.Errorf("%s: a target has a variable that is not written as ${NAME}", owner)
		}
		return alert.VariablePattern.ReplaceAllStringFunc(text, func(variable string) string {
			value := os.Getenv(strings.Trim(variable, "${}"))
			if value == "" && err == nil {
				err = fmt.Errorf("%s: a target has %s, which is not set in the environment", owner, variable)
			}
			return value
		})
	}
	target.URL, target.RoutingKey = expand(target.URL), expand(target.RoutingKey)
	if target.Headers != nil {
		for name, value := range *target.Headers {
			(*target.Headers)[name] = expand(value)
		}
	}
	return err
}
